# Probes, metrics and spans that survive

**The problem.** An independent tester (a model) listed Actuator's port for operations and read one telephone number. The port never answered again, so a kubelet would have restarted the service for good.
That port had no filter, so its replies were checked against all that the process had held. With no lease, the main port gave 503 to liveness too. One computed tag ended every scrape, and a sensitive request left no trace.

## Probes

| Option | |
| --- | --- |
| The ordinary filter on that port | Cures the first cause. But each probe then needs the lease, so an outage of the control plane restarts the whole fleet. |
| A small server of the mesh's own | Charts already name Actuator's paths, and the application's health groups would be lost |
| **Ask the real endpoint, and send only its state** | Chosen. One of four constants leaves, so there is nothing to check. |

The state could depend on data, as the bit of a block does. The docs say so.

## Scrapes

A scrape matters most when the lease is gone. So it runs in a zone whose reader may have nothing, into a buffer, and is sent if that zone is still public. Public data has never needed a lease at a socket.
It goes through the application's filters, since answering in front of them would have opened a protected endpoint.

A computed tag used to label the whole registry. It now labels the collector of its meter's name, which a scrape could already leave out for a labelled amount.
To leave out one series would keep more, but the scrape would have to be rebuilt for each of Prometheus's kinds of snapshot.

## Spans

Labels for each attribute would keep the route and the status code. But a framework writes those at the end, in the zone that holds the data, so they would have its label all the same.
So a forbidden span keeps only what a withheld log line keeps: that it happened, and when. The stand-in lists what it passes on, and fails on a field that it does not know.

Only the chosen options were built.
