/** HTTP between the program and the mesh, in both directions. */
package dev.pmesh.sidecar.http;
