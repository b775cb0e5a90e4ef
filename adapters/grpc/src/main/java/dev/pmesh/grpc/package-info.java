/** Guarded gRPC channels and servers. Start at {@link dev.pmesh.grpc.MeshGrpc}. */
package dev.pmesh.grpc;
