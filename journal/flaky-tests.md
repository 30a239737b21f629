## In Ordo

The test of millions of items already encodes its answer before it dials, on a network whose slots last an hour, so nothing drops its peer as silent.
Test networks drew one of 65,536 loopback addresses at random, and all used the same ports. Each test process now has the address that its process id gives, and uses no port twice.
A wait on a node that has exited now fails at once, with the end of its log. No limit or load of any test changed.
