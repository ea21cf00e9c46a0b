package admin

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// addNodeFaults describes the nodes that run but cannot work, and returns them.
func addNodeFaults(status *api.Status, cluster *state.ClusterStatus) (faulty []model.NodeID) {
	for _, node := range cluster.Nodes {
		var symptom, remedy string
		switch node.Fault {
		case state.FaultUnreachable:
			symptom = "sends heartbeats, but its peers reach it too slowly or not at all"
			remedy = "Repair its network link, or the firewall of its peer port."
		case state.FaultCrashLoop:
			symptom, remedy = "keeps crashing", "Check its log and its memory limit."
		case state.FaultFlapping:
			symptom, remedy = "keeps missing heartbeats", "Check its network link, and its machine for pauses."
		case state.FaultSlowDisk:
			symptom, remedy = "has a much slower disk than the others", "Check the disk and what else uses it."
		case state.FaultInvalidCertificate:
			symptom = "has a certificate that is expired or not yet valid"
			remedy = "Copy renewed credentials to it, or correct its clock."
		default:
			continue
		}
		addProblem(status, remedy+" It regains its work by itself.", "Node %q %s.", node.Member.Process.Node, symptom)
		faulty = append(faulty, node.Member.Process.Node)
	}
	return faulty
}
