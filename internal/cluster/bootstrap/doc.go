// Package bootstrap binds a data directory to its cluster. It creates or finds the cluster, starts the metadata group
// before there is a leader, and stops a process whose directory is a copy, was removed or has another history.
//
// Each node stores the newest Record that it has seen, and the Location at which it last joined. Members outside the
// metadata group also store a copy of the state (state_copy.go).
//
// A process finds its cluster in discovery rounds, and goes through these phases in order. Open selects the
// first, and RunDiscovery runs them up to phaseAdmitted.
//
//	Phase     Event                                                  Result
//	(start)   the directory has no intact record                     unbound
//	          it has another address, and was not restored           moving
//	          it was removed, or has diverged                        exit with ErrRemoved
//	          otherwise                                              admitted
//	unbound   a seed or a caller has a record, or CreateCluster      moving or admitted, as at the start
//	moving    the process at the previous address cannot take part   admitted (move.go)
//	          that process runs on the original of the directory     exit
//	admitted  the leader has registered the process                  joined
//	          the leader's history lacks the directory's last join   exit with ErrUnlistedDirectory (location.go)
//	joined    the leader's history lacks the process's streams       exit with ErrUnlistedDirectory (divergence.go)
//	          a newer record shows that the leader has old disks     exit with ErrOutdatedGroup (witness.go)
//	          another process has registered with the node's ID      exit with ErrSuperseded
//	admitted  a newer record lists the directory as removed          exit with ErrRemoved
//	or joined it lacks logs that this history has released           exit with ErrRemoved (divergence.go)
//	any       without a lease, most seeds have another incarnation   exit with ErrOtherIncarnation (incarnation.go)
//
// No exit changes the directory's incarnation or deletes its data.
package bootstrap
