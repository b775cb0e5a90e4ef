package dev.pmesh.control;

import com.google.protobuf.Empty;
import dev.pmesh.control.root.RootNode;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.control.warden.WardenNode;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Hands each lease stream to the part of the node that it is for. Nothing here blocks. */
final class LeaseService extends LeasesGrpc.LeasesImplBase {
  private final @Nullable RootNode root;
  private final @Nullable WardenNode warden;
  private final Supplier<Optional<Directory>> directory;

  LeaseService(
      @Nullable RootNode root,
      @Nullable WardenNode warden,
      Supplier<Optional<Directory>> directory) {
    this.root = root;
    this.warden = warden;
    this.directory = directory;
  }

  @Override
  public StreamObserver<LeaseRequest> fromRoot(StreamObserver<LeaseNotice> out) {
    return root == null ? super.fromRoot(out) : root.leases().accept(out);
  }

  @Override
  public StreamObserver<LeaseRequest> fromWarden(StreamObserver<LeaseNotice> out) {
    return warden == null ? super.fromWarden(out) : warden.leases().accept(out);
  }

  @Override
  public void discover(Empty request, StreamObserver<Directory> out) {
    Replies.one(
        out,
        () ->
            directory
                .get()
                .map(known -> known.toBuilder().clearShadow().build())
                .orElseThrow(() -> new IOException("this node is still waiting for the roots")));
  }
}
