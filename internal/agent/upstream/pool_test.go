package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"flowdedup/internal/ingest/agentapi"
)

// runWithPool runs test in virtual time, with two nodes in each of three zones.
func runWithPool(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, newFakeCluster(t, "a1", "a2", "b1", "b2", "c1", "c2").startPool("c2:4317"))
	})
}

func TestAgentsSpreadOverTheirZoneAndKeepAStandbyInAnother(t *testing.T) {
	primaryCounts := map[string]int{}
	for range 40 {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			require.Equal(t, "a", c.getNode(primarySlot).Zone)
			require.NotEqual(t, "a", c.getNode(standbySlot).Zone)
			result, _ := c.deliver()
			require.Equal(t, []int{1, 1}, []int{result.AttemptCount, c.countExports(c.getNode(primarySlot))})
			primaryCounts[c.getNode(primarySlot).Address]++
		})
	}
	require.Len(t, primaryCounts, 2)
}

func TestDeadlineIsInClusterTimeAndNeverLate(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		for range 20 {
			sentAt := getClusterTime()
			c.deliver()
			c.withNodes(func(node *fakeNode) {
				require.InDelta(t, 3.75, node.lastDeadline.Sub(sentAt).Seconds(), 0.25)
			}, c.getNode(primarySlot))
			time.Sleep(3 * time.Second)
		}
	})
}

func TestNoRequestFailsOrTakesASecondWhenThePrimaryFails(t *testing.T) {
	for name, fault := range map[string]func(*fakeNode){
		"killed":   func(node *fakeNode) { node.isDown = true },
		"silent":   func(node *fakeNode) { node.isSilent = true },
		"refusing": func(node *fakeNode) { node.results = []Result{refusal} },
		"draining": func(node *fakeNode) { node.isDraining = true },
		"slow":     func(node *fakeNode) { node.latency = 5 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runWithPool(t, func(t *testing.T, c *fakeCluster) {
				checkRequest := func(result Result, latency time.Duration) {
					assert.Equal(t, Acknowledged, result.Outcome)
					assert.Less(t, latency, time.Second)
				}
				failed := c.getNode(primarySlot)
				c.withNodes(fault, failed)
				// Far more requests than the repeat budget are pending when the fault is noticed.
				c.deliverConcurrently(1500, 10*time.Millisecond, checkRequest)
				require.NotSame(t, failed, c.getNode(primarySlot))
				time.Sleep(returnProbeInterval)
				require.Equal(t, "a", c.getNode(primarySlot).Zone)
			})
		})
	}
}

// An idle standby is probed rarely, so its failure shows only when the primary's requests need it.
func TestNoRequestTakesASecondWhenTheStandbyAndThenThePrimaryFail(t *testing.T) {
	faults := map[string]func(*fakeNode){
		"killed": func(node *fakeNode) { node.isDown = true },
		"silent": func(node *fakeNode) { node.isSilent = true },
	}
	for standbyName, standbyFault := range faults {
		for primaryName, primaryFault := range faults {
			t.Run(standbyName+" and "+primaryName, func(t *testing.T) {
				for _, faultInterval := range []time.Duration{0, 200 * time.Millisecond, time.Second, 3 * time.Second} {
					runWithPool(t, func(t *testing.T, c *fakeCluster) {
						primary := c.getNode(primarySlot)
						c.withNodes(standbyFault, c.getNode(standbySlot))
						time.Sleep(faultInterval)
						c.withNodes(primaryFault, primary)
						c.deliverConcurrently(100, 100*time.Millisecond, func(result Result, latency time.Duration) {
							assert.Equal(t, Acknowledged, result.Outcome)
							assert.Less(t, latency, time.Second)
						})
					})
				}
			})
		}
	}
}

func TestAgentRarelyDialsWhileAllProbesAreSlow(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.withNodes(func(node *fakeNode) {
			node.latency, node.probeDelay, c.dialCount = time.Minute, 800*time.Millisecond, 0
		})
		c.deliverConcurrently(600, 100*time.Millisecond, func(Result, time.Duration) {})
		c.withNodes(func(*fakeNode) { require.LessOrEqual(t, c.dialCount, 8) })
	})
}

func TestStandbyReplacesAFailedPrimaryAtFirst(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		standby := c.getNode(standbySlot)
		c.withNodes(func(node *fakeNode) { node.isDown = true }, c.getNode(primarySlot))
		c.deliverConcurrently(10, time.Second, func(Result, time.Duration) {})
		require.Same(t, standby, c.getNode(primarySlot))
		require.NotEqual(t, standby.Zone, c.getNode(standbySlot).Zone)
	})
}

func TestAgentReturnsToItsNodeAfterARollingRestart(t *testing.T) {
	for range 20 {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			primary := c.getNode(primarySlot)
			for _, node := range c.nodes {
				for _, isDown := range []bool{true, false} {
					c.withNodes(func(node *fakeNode) { node.isDown = isDown }, node)
					c.deliverConcurrently(10, 100*time.Millisecond, func(result Result, latency time.Duration) {
						assert.Equal(t, Acknowledged, result.Outcome)
						assert.Less(t, latency, time.Second)
					})
				}
				require.Same(t, primary, c.getNode(primarySlot))
				require.NotEqual(t, "a", c.getNode(standbySlot).Zone)
			}
		})
	}
}

func TestNodeThatIsSlowFromItsFirstProbeOnDelaysNoRequest(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(t, "a1", "a2", "b1")
			c.nodes[0].latency, c.nodes[0].probeDelay = 5*time.Second, 900*time.Millisecond
			c.startPool("b1:4317").deliverConcurrently(1000, time.Second, func(_ Result, latency time.Duration) {
				assert.Less(t, latency, time.Second)
			})
		})
	}
}

// A node whose followers are both in the failed zone answers probes, but commits nothing for seconds.
func TestNoRequestTakesTwoSecondsWhenAZoneAndAnotherNodeFail(t *testing.T) {
	for range 20 {
		for silentSlot := range slotCount {
			synctest.Test(t, func(t *testing.T) {
				c := newFakeCluster(t, "a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3").startPool("a1:4317")
				silentZone, stuck := c.getNode(silentSlot).Zone, c.getNode(slotCount-1-silentSlot)
				c.withNodes(func(node *fakeNode) { node.isSilent, stuck.latency = node.Zone == silentZone, 5*time.Second })
				c.deliverConcurrently(50, 200*time.Millisecond, func(result Result, latency time.Duration) {
					assert.Equal(t, Acknowledged, result.Outcome)
					assert.Less(t, latency, 2*time.Second)
				})
			})
		}
	}
}

func TestStallThatIsUsualForTheClusterMovesNoRequest(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.withNodes(func(node *fakeNode) { node.latency = 290 * time.Millisecond })
		c.deliverConcurrently(20, 100*time.Millisecond, func(Result, time.Duration) {})
		primary := c.getNode(primarySlot)
		c.withNodes(func(node *fakeNode) { node.latency = 10 * time.Millisecond })
		c.withNodes(func(node *fakeNode) { node.latency = 600 * time.Millisecond }, primary)
		c.deliver()
		require.Equal(t, 21, c.countExports(primary))
		require.Equal(t, 21, c.countExports())
	})
}

func TestAgentStaysWhenAllNodesAreSlow(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		primary := c.getNode(primarySlot)
		c.withNodes(func(node *fakeNode) { node.latency = 500 * time.Millisecond })
		c.withNodes(func(node *fakeNode) { node.latency = time.Second }, primary)
		c.deliverConcurrently(10, time.Second, func(Result, time.Duration) {})
		require.Same(t, primary, c.getNode(primarySlot))
	})
}

func TestBusyAndQuietAgentsLeaveAtTheRateOfTheNode(t *testing.T) {
	for _, requestCount := range []int{10, 200} {
		stayCount := 0
		for range 200 {
			runWithPool(t, func(t *testing.T, c *fakeCluster) {
				primary := c.getNode(primarySlot)
				c.deliver()
				c.withNodes(func(node *fakeNode) { node.results = []Result{{LeaveRate: 0.07}} }, primary)
				c.deliverConcurrently(requestCount, 10*time.Second/time.Duration(requestCount), func(Result, time.Duration) {})
				if c.getNode(primarySlot) == primary {
					stayCount++
				}
				require.Equal(t, "a", c.getNode(primarySlot).Zone)
			})
		}
		require.InDelta(t, 100, stayCount, 40)
	}
}

func TestIdleAgentRarelyCallsTheNodes(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		time.Sleep(time.Hour)
		c.withNodes(func(*fakeNode) {
			require.Less(t, c.probeCount, 130)
			require.Less(t, c.dialCount, 30)
		})
	})
}

func TestAgentReturnsToItsZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, "a1", "b1", "c1").startPool("a1:4317")
		c.withNodes(func(node *fakeNode) { node.isDown = true }, c.nodes[0])
		time.Sleep(time.Hour)
		require.NotEqual(t, "a", c.getNode(primarySlot).Zone)
		c.withNodes(func(node *fakeNode) { node.isDown = false })
		time.Sleep(5 * time.Minute)
		require.Equal(t, "a", c.getNode(primarySlot).Zone)
	})
}

func TestAgentKeepsChoosingAmongTheNodesOfItsZone(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.deliverConcurrently(3600, 2*time.Second, func(result Result, _ time.Duration) {
			assert.Equal(t, []any{Acknowledged, 1}, []any{result.Outcome, result.AttemptCount})
		})
		require.Equal(t, 3600, c.countExports(c.nodes[:2]...))
		require.InDelta(t, 1800, c.countExports(c.nodes[0]), 1500)
	})
}

func TestRepeatsAddLittleToASlowCluster(t *testing.T) {
	const requestCount = 3000
	for isReported, maxRepeatCount := range map[bool]int{true: initialRepeatBudget, false: requestCount / 25} {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			c.withNodes(func(node *fakeNode) { node.latency, node.isOverloaded = 2*time.Second, isReported })
			c.deliverConcurrently(requestCount, 20*time.Millisecond, func(result Result, _ time.Duration) {
				assert.Equal(t, Acknowledged, result.Outcome)
			})
			require.LessOrEqual(t, c.countExports()-requestCount, maxRepeatCount)
		})
	}
}

func TestResultAccountsForEveryAttempt(t *testing.T) {
	var partial Result
	partial.RejectedSpans, partial.RejectionReason = 2, "a service is limited"
	malformed := Result{Outcome: Rejected, Err: status.Error(codes.InvalidArgument, "malformed")}
	for name, test := range map[string]struct {
		primary, standby            []Result
		code                        codes.Code
		attemptCount, rejectedSpans int
	}{
		"refused, then saved":          {[]Result{refusal, refusal, {}}, []Result{refusal}, codes.OK, 1, 0},
		"always refused":               {[]Result{refusal}, []Result{refusal}, codes.Unavailable, 0, 0},
		"always limited":               {[]Result{limit}, []Result{{}}, codes.Unavailable, 0, 0},
		"unconfirmed, then saved":      {[]Result{broken}, []Result{{}}, codes.OK, 2, 0},
		"unconfirmed, then refused":    {[]Result{broken, refusal}, []Result{refusal}, codes.DeadlineExceeded, 1, 0},
		"malformed":                    {[]Result{malformed}, []Result{{}}, codes.InvalidArgument, 0, 0},
		"unconfirmed, then malformed":  {[]Result{broken}, []Result{malformed}, codes.DeadlineExceeded, 1, 0},
		"limited in part":              {[]Result{partial}, []Result{{}}, codes.OK, 1, 2},
		"refused, then limited partly": {[]Result{refusal}, []Result{partial}, codes.OK, 1, 2},
		"unconfirmed, limited partly":  {[]Result{broken}, []Result{partial}, codes.DeadlineExceeded, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPool(t, func(t *testing.T, c *fakeCluster) {
				c.withNodes(func(node *fakeNode) { node.results = test.standby })
				c.withNodes(func(node *fakeNode) { node.results = test.primary }, c.getNode(primarySlot))
				result, latency := c.deliver()
				require.Equal(t, []any{test.code, test.attemptCount, test.rejectedSpans},
					[]any{status.Code(result.Err), result.AttemptCount, result.RejectedSpans})
				if test.code == codes.Unavailable {
					require.InDelta(t, 9.7, latency.Seconds(), 0.29)
				}
			})
		})
	}
}

func TestRefusalOfAnOverloadedNodeStaysARefusal(t *testing.T) {
	for range 20 {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			c.withNodes(func(node *fakeNode) {
				node.latency, node.isOverloaded, node.results = time.Second, true, []Result{refusal}
			})
			time.Sleep(maxProbeInterval)
			result, _ := c.deliver()
			require.Equal(t, codes.Unavailable, status.Code(result.Err))
		})
	}
}

func TestEndpointServesWhileLearnedAddressesAreUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, "a1", "a2", "a3", "b1", "b2", "b3")
		// One learned address leads to another cluster, and each address of the name to one node.
		c.routes = map[string]*fakeNode{"a1:4317": {clusterID: 1}, "192.0.2.1:4317": c.nodes[1], "192.0.2.2:4317": c.nodes[3]}
		c.startPool("cluster:4317")
		require.ElementsMatch(t, []*fakeNode{c.nodes[1], c.nodes[3]}, []*fakeNode{c.getNode(0), c.getNode(1)})
		c.withNodes(func(node *fakeNode) { node.isDown = true }, c.getNode(primarySlot))
		result, latency := c.deliver()
		require.Equal(t, Acknowledged, result.Outcome)
		require.Less(t, latency, time.Second)
	})
}

func TestDialsBackOffAndResumeAfterAnOutage(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.withNodes(func(node *fakeNode) { node.isDown, c.dialCount = true, 0 })
		time.Sleep(10 * time.Minute)
		result, _ := c.deliver()
		require.Equal(t, codes.Unavailable, status.Code(result.Err))
		require.ErrorContains(t, c.pool.CheckReadiness(), "no connection to a node")
		c.withNodes(func(node *fakeNode) {
			node.isDown = false
			require.Less(t, c.dialCount, 3*600)
		})
		result, latency := c.deliver()
		require.Equal(t, Acknowledged, result.Outcome)
		require.Less(t, latency, 2*time.Second)
		require.NoError(t, c.pool.CheckReadiness())
	})
}

func TestAgentReconnectsAtOnceWhenItsLoadBalancerEndsTheConnections(t *testing.T) {
	for _, interval := range []time.Duration{3 * time.Second, 12 * time.Second, 25 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(t, "a1", "a2", "b1", "b2")
			c.routes = map[string]*fakeNode{"balancer:4317": c.nodes[0]}
			c.startPool("balancer:4317").deliver()
			for range 30 {
				c.closeSessions(c.nodes[0])
				result, latency := c.deliver()
				require.Equal(t, Acknowledged, result.Outcome)
				require.Less(t, latency, 200*time.Millisecond)
				time.Sleep(interval)
			}
			// The first dials fail too.
			for range 10 {
				c.withNodes(func(node *fakeNode) { node.isDown = true })
				c.closeSessions(c.nodes[0])
				time.Sleep(100 * time.Millisecond)
				c.withNodes(func(node *fakeNode) { node.isDown = false })
				_, latency := c.deliver()
				require.Less(t, latency, 1500*time.Millisecond)
				time.Sleep(interval)
			}
		})
	}
}

func TestAgentUsesRenewedCredentialsWithinFourMinutes(t *testing.T) {
	for delay := time.Duration(0); delay < 10*time.Minute; delay += 13 * time.Second {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			time.Sleep(delay)
			c.withNodes(func(*fakeNode) { c.credentialsVersion++ }, c.nodes[0])
			time.Sleep(4 * time.Minute)
			c.pool.mutex.Lock()
			defer c.pool.mutex.Unlock()
			for _, connection := range c.pool.connections {
				require.False(t, connection.session.HasOldCredentials())
			}
		})
	}
}

func TestPostponedReplayNeitherDelaysNorMovesOtherRequests(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		failure, _ := status.New(codes.Unavailable, agentapi.PostponementMessage).
			WithDetails(&errdetails.RetryInfo{RetryDelay: durationpb.New(time.Second)})
		primary := c.getNode(primarySlot)
		c.withNodes(func(node *fakeNode) { node.results = []Result{classifyFailure(failure), {}} }, primary)
		require.Equal(t, Postponed, c.pool.Deliver(t.Context(), Request{}).Outcome)
		_, latency := c.deliver()
		require.Equal(t, []any{40 * time.Millisecond, 2}, []any{latency, c.countExports(primary)})
	})
}
