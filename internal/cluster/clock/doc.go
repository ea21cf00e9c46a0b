// Package clock keeps a node's cluster time, which never decreases and which no single machine's clock can move far.
//
// Cluster time is the monotonic clock plus an offset. These events change the offset:
//
//	Event                                  Correction
//	a leader starts without cluster time   Start takes it from the members, or from their median wall clock
//	the leader runs a control step         CorrectSkew slews toward the median wall clock, or steps forward
//	a member gets a heartbeat response     ApplyLeaderReading follows the leader within the round trip
//	two nodes disagree                     Synchronize follows the majority (agreement.go)
//	the process was paused, or both of     the gap is withheld until the voters have confirmed it (gap.go), and a
//	its clocks have jumped                 process whose time stays ahead stops (check.go)
//	the machine was suspended              the time that the monotonic clock lacks is added (suspension.go)
//
// The other members' clocks are read with PingMethod.
package clock
