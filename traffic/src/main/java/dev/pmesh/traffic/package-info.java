/** Balancing and admission for gRPC. Nothing here knows of labels, or needs the agent. */
package dev.pmesh.traffic;
