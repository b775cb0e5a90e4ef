package dev.pmesh.control.root;

import com.google.protobuf.Empty;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.NodeGrpc;
import dev.pmesh.protocol.wire.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks all control nodes at once how they are. */
final class Survey {
  private final Channels channels;
  private final Supplier<List<Member>> roots;

  Survey(Channels channels, Supplier<List<Member>> roots) {
    this.channels = channels;
    this.roots = roots;
  }

  /** One status for each node, by name. Those that do not answer in time are marked so. */
  CompletableFuture<List<NodeStatus>> take(Directory directory, Duration patience) {
    Map<String, Member> nodes = new TreeMap<>();
    roots.get().forEach(root -> nodes.put(root.name(), root));
    Directories.auditCells(directory)
        .forEach(cell -> cell.wardens().forEach(warden -> nodes.put(warden.name(), warden)));
    Directories.roots(directory).forEach(root -> nodes.put(root.name(), root));
    var answers = nodes.values().stream().map(node -> ask(node, patience)).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(all -> answers.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<NodeStatus> ask(Member node, Duration patience) {
    channels.to(node.address()).resetConnectBackoff();
    Answer<NodeStatus> answer = new Answer<>();
    NodeGrpc.newStub(channels.to(node.address()))
        .withDeadlineAfter(patience.toMillis(), TimeUnit.MILLISECONDS)
        .describe(Empty.getDefaultInstance(), answer);
    return answer.exceptionally(
        failure -> NodeStatus.newBuilder().setNode(Directories.endpoint(node)).build());
  }
}
