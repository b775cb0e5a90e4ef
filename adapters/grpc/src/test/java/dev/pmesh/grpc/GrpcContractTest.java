package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.HopContract;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

class GrpcContractTest extends HopContract {
  private final Rig rig = new Rig();
  private final Map<String, List<String>> addresses = new HashMap<>();
  private final Map<String, Channel> channels = new HashMap<>();

  @Override
  protected void start() throws IOException {
    for (String name : RECEIVERS) {
      ServerServiceDefinition service =
          ServerServiceDefinition.builder("test")
              .addMethod(
                  Rig.UNARY,
                  ServerCalls.asyncUnaryCall((request, replies) -> receive(name, request, replies)))
              .addMethod(
                  Rig.BIDI,
                  ServerCalls.asyncBidiStreamingCall(
                      replies ->
                          new Rig.Inbox() {
                            @Override
                            public void onNext(String request) {
                              receive(name, request, replies);
                            }
                          }))
              .build();
      addresses.put(name, rig.serve(mesh.enforcer(name), service));
      channels.put(
          name,
          rig.open(
              MeshGrpc.channelBuilder(sender, name, addresses.get(name))
                  .defaultServiceConfig(Rig.retries())));
    }
  }

  private void receive(String name, String request, StreamObserver<String> replies) {
    arrived(name, request);
    replies.onNext("thanks");
    replies.onCompleted();
  }

  @Override
  protected boolean crossesToTrials() {
    return true;
  }

  @Override
  protected void stop() {
    rig.close();
  }

  @Override
  protected void transfer(String to, String payload) {
    Rig.call(channels.get(to), payload);
  }

  /** The message is with the receiver, whose handler runs only when the caller half-closes. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    transfer(to, "connect");
    Rig.Inbox inbox = new Rig.Inbox();
    StreamObserver<String> requests =
        ClientCalls.asyncClientStreamingCall(
            channels.get(to).newCall(Rig.UNARY, CallOptions.DEFAULT), inbox);
    requests.onNext(payload);
    meanwhile.run();
    requests.onCompleted();
    inbox.join();
  }

  /** The trail of the block shows that it was the sender's check of gRPC's own retry. */
  @Override
  protected void transferWithRetry(String to, String payload, Step between) throws IOException {
    Enforcer receiver = mesh.enforcer(to);
    AtomicBoolean first = new AtomicBoolean(true);
    ServerServiceDefinition service =
        Rig.answering(
            request -> {
              if (first.getAndSet(false)) {
                between.runUnchecked();
                throw new RefusedException(RefusedException.Reason.OVERLOAD);
              }
              arrived(to, request);
              return "thanks";
            });
    Channel retrying =
        rig.open(
            MeshGrpc.channelBuilder(sender, to, rig.serve(receiver, service))
                .defaultServiceConfig(Rig.retries()));
    try {
      Rig.call(retrying, payload);
    } catch (BlockedException e) {
      assertThat(mesh.audit(e.auditId()).orElseThrow().trail().get(0).origin()).isEqualTo("entry");
      throw e;
    }
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws IOException {
    Channel raw = rig.open(Fleet.channelBuilder(sender.credentials(), to, addresses.get(to)));
    byte[] bytes = payload.getBytes(UTF_8);
    byte[] wire =
        fault == Fault.MISSING
            ? bytes
            : Rig.envelope(fault == Fault.DAMAGED ? religion() : Label.PUBLIC, bytes);
    if (fault == Fault.DAMAGED) {
      wire[Outgoing.FIXED_BYTES + 1] ^= 1;
    } else if (fault == Fault.COPIED) {
      wire = Rig.envelope(Label.PUBLIC, new byte[bytes.length]);
      System.arraycopy(
          bytes, 0, wire, wire.length - Outgoing.CHECKSUM_BYTES - bytes.length, bytes.length);
    }
    Metadata headers = new Metadata();
    if (fault == Fault.DOUBLED) {
      Link peer = sender.boundary().link(to);
      LabelHeader.REQUEST.put(headers, religion(), peer, Rig.BIDI.getFullMethodName());
      LabelHeader.REQUEST.put(headers, Label.PUBLIC, peer, Rig.BIDI.getFullMethodName());
    }
    ClientCalls.asyncUnaryCall(
        ClientInterceptors.intercept(raw, MetadataUtils.newAttachHeadersInterceptor(headers))
            .newCall(
                (fault == Fault.DOUBLED ? Rig.BIDI : Rig.UNARY)
                    .toBuilder(Rig.RAW, Rig.TEXT).build(),
                CallOptions.DEFAULT),
        new ByteArrayInputStream(wire),
        new Rig.Inbox());
  }
}
