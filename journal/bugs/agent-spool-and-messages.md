# The spool delivered part of a request, and messages quoted card numbers

**A crash between the renames** of a request's files left some of its services. One file for each request would need a record of its delivered
services. Instead the files share a sequence number, and a remaining temporary name marks the request as uncommitted. A request of several services
costs one more sync of the directory, so that no rename outlasts a power loss without those names.

**Each damaged or rejected file paused its service's queue** for a second: 280 files behind 20 damaged ones took 20.9 s. With a separate queue for failed files they took 1.6 s.

**Messages about JSON quoted the client's value** before masking. Masking the message would not do, because the quotation cuts a number at 40 characters and escapes
its separators. Such a note also reached the spool and the node. A text with 13 or more digits is now described instead of quoted.
