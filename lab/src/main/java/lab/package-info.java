/** Genesis, networks, load, faults, differential runs, simulation and benchmarks. */
package lab;
