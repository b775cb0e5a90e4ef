/** Which connections are the program's, and what label it has. */
package dev.pmesh.sidecar.program;
