package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.SECOND;

import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.lease.Cosigner;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.lease.Notary;
import dev.pmesh.protocol.wire.SignedNotice;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.SliceReply;
import dev.pmesh.protocol.wire.SliceRequest;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Post;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An enforcer's connections to its signers, under the real {@link Cosigner}. */
final class PeerLinks implements Cosigner.Peers {
  /** Nobody forges here. */
  static final Notary NOTARY =
      new Notary() {
        @Override
        public SignedNotice sign(ByteString notice) {
          return SignedNotice.newBuilder().setNotice(notice).build();
        }

        @Override
        public boolean isGenuine(SignedNotice signed) {
          return true;
        }
      };

  private final EnforcerProcess node;
  private final Mesh mesh;
  private final Holder holder;
  private final Cosigner cosigner;
  private final Map<Long, Long> answeredAt = new HashMap<>();

  private Runnable afterAsk = () -> {};

  PeerLinks(EnforcerProcess node, Holder holder) {
    this.node = node;
    this.mesh = node.mesh;
    this.holder = holder;
    cosigner = holder.cosign(mesh.site(node.address()), node::nanos, NOTARY, this);
  }

  @Override
  public void send(Signer to, SliceRequest request) {
    EnforcerProcess far = at(to.getAddress());
    long sent = mesh.world.now();
    if (request.hasSentNanos()) {
      mesh.world.after(0, afterAsk);
      afterAsk = () -> {};
    }
    mesh.network.send(
        node,
        far,
        () ->
            far.links()
                .cosigner
                .answer(request)
                .ifPresent(reply -> mesh.network.send(far, node, () -> receive(reply))));
    node.after(
        2 * SECOND,
        () -> {
          if (answeredAt.getOrDefault(to.getHolder(), -1L) < sent) {
            cosigner.lost(to.getHolder());
          }
        });
  }

  @Override
  public void keepOnly(Set<Long> signers) {
    answeredAt.keySet().retainAll(signers);
  }

  void afterNextAsk(Runnable fault) {
    afterAsk = fault;
  }

  /** The kernel closes the connections of a process that has ended, unless its machine has too. */
  void hangUp(long incarnation) {
    for (EnforcerProcess peer : mesh.enforcers.stream().map(Post::node).toList()) {
      peer.after(0, () -> peer.links().cosigner.lost(incarnation));
    }
  }

  private void receive(SliceReply reply) {
    answeredAt.put(reply.getSigner(), mesh.world.now());
    if (reply.hasLowerFloor()) {
      node.mark(Mark.SLICE_FOR_A_LAGGARD);
    }
    long before = holder.policy().edition();
    cosigner.receive(mesh.bulky ? reply.toBuilder().clearHandOver().build() : reply);
    if (holder.policy().edition() > before) {
      node.mark(Mark.EDITION_HANDED_OVER);
    }
  }

  private EnforcerProcess at(String address) {
    List<Post<EnforcerProcess>> posts = mesh.enforcers;
    return posts.stream()
        .filter(post -> post.name().equals(address))
        .findAny()
        .orElseThrow()
        .node();
  }
}
