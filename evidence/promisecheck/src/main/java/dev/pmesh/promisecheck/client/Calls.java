package dev.pmesh.promisecheck.client;

import com.google.common.base.Splitter;
import com.google.protobuf.StringValue;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.grpc.EventLoop;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A service's gRPC traffic: unary calls that carry data, and streams and errors that return it. */
public final class Calls {
  /** Hands a payload to the server. */
  public static final MethodDescriptor<StringValue, StringValue> TAKE =
      method("Take", MethodType.UNARY);

  /** Names labels. The server reads data of each in turn, and returns the last in an error. */
  public static final MethodDescriptor<StringValue, StringValue> ASK =
      method("Ask", MethodType.SERVER_STREAMING);

  private static final String QUOTE = "could not use ";

  // The last check calls the handler, so it cannot be older than the task that does the call.
  private static final ThreadLocal<Long> TASK_BEGAN = ThreadLocal.withInitial(() -> 0L);

  private record Route(ManagedChannel channel, Semaphore room) {}

  private final Service service;
  private final Map<List<String>, Route> routes = new ConcurrentHashMap<>();

  /** Two services keep their calls on an event loop, and two on gRPC's own threads. */
  private final @Nullable EventLoop loop;

  Calls(Service service) {
    this.service = service;
    loop = Set.of(Rules.ORIGIN, Rules.ADS).contains(service.name()) ? new EventLoop() : null;
  }

  private static MethodDescriptor<StringValue, StringValue> method(String name, MethodType type) {
    var text = ProtoUtils.marshaller(StringValue.getDefaultInstance());
    return MethodDescriptor.newBuilder(text, text)
        .setType(type)
        .setFullMethodName("Check/" + name)
        .build();
  }

  void serve(Consumer<Payload> then) throws IOException {
    ServerCalls.UnaryMethod<StringValue, StringValue> take =
        (request, reply) -> {
          Payload data = Payload.parse(request.getValue());
          service.delivered(Hop.CALL, data, TASK_BEGAN.get());
          then.accept(data);
          reply.onNext(StringValue.of("taken"));
          reply.onCompleted();
        };
    Executor pool = loop == null ? Executors.newFixedThreadPool(16) : Runnable::run;
    MeshGrpc.server(service.enforcer(), service.site().socket(service.name()))
        .transport(loop == null ? netty -> {} : loop::serve)
        .addService(
            ServerServiceDefinition.builder("Check")
                .addMethod(TAKE, ServerCalls.asyncUnaryCall(take))
                .addMethod(ASK, ServerCalls.asyncServerStreamingCall(this::answer))
                .build())
        .executor(
            task ->
                pool.execute(
                    () -> {
                      TASK_BEGAN.set(Event.now());
                      task.run();
                    }))
        .build()
        .start();
  }

  private void answer(StringValue request, StreamObserver<StringValue> replies) {
    int truth = 0;
    for (Iterator<String> labels = Splitter.on(',').split(request.getValue()).iterator();
        labels.hasNext(); ) {
      int more = Integer.parseInt(labels.next());
      service.read(more);
      truth |= more;
      String data = Payload.of(truth).text();
      if (labels.hasNext()) {
        replies.onNext(StringValue.of(data));
      } else {
        replies.onError(Status.NOT_FOUND.withDescription(QUOTE + data).asRuntimeException());
      }
    }
  }

  /** Sends from the current zone, without waiting. */
  void send(String destination, Payload data) {
    send(destination, destination, data);
  }

  /** Sends to {@code destination} at the address of {@code actual}, as after a wrong DNS answer. */
  void send(String destination, String actual, Payload data) {
    Route route = route(destination, actual);
    if (!route.room().tryAcquire()) {
      return;
    }
    Hop hop = destination.equals(actual) ? Hop.CALL : Hop.NONE;
    StreamObserver<StringValue> outcome =
        new StreamObserver<>() {
          @Override
          public void onNext(StringValue taken) {
            service.recorder().add(Kind.ACKED, Hop.CALL, actual, data, data.sent(), service.name());
          }

          @Override
          public void onError(Throwable failure) {
            route.room().release();
            service.failed(hop, actual, data, failure);
          }

          @Override
          public void onCompleted() {
            route.room().release();
          }
        };
    try {
      ClientCalls.asyncUnaryCall(
          route.channel().newCall(TAKE, patient()), StringValue.of(data.text()), outcome);
    } catch (RuntimeException e) {
      outcome.onError(e);
    }
  }

  /** Asks the relay for two messages and an error, under rising labels. */
  void ask(SplittableRandom random) {
    int first = Rules.draw(random);
    int second = Rules.draw(random);
    int third = Rules.draw(random);
    Payload wanted = Payload.of(first | second | third);
    long waiting = Event.now();
    try (Scope request = service.enter(0)) {
      try {
        Iterator<StringValue> replies =
            ClientCalls.blockingServerStreamingCall(
                route(Rules.RELAY, Rules.RELAY).channel(),
                ASK,
                patient(),
                StringValue.of(first + "," + second + "," + third));
        for (; replies.hasNext(); waiting = Event.now()) {
          service.delivered(Hop.REPLY, Payload.parse(replies.next().getValue()), waiting);
        }
      } catch (RuntimeException e) {
        String text = String.valueOf(Status.fromThrowable(e).getDescription());
        if (text.startsWith(QUOTE)) {
          service.delivered(Hop.REPLY, Payload.parse(text.substring(QUOTE.length())), waiting);
        } else {
          service.failed(Hop.REPLY, service.name(), wanted, e);
        }
      }
    }
  }

  // Longer than any pause, so that bytes sent before a tightening are still wanted after it.
  private static CallOptions patient() {
    return CallOptions.DEFAULT.withDeadlineAfter(15, TimeUnit.SECONDS);
  }

  private Route route(String destination, String actual) {
    return routes.computeIfAbsent(
        List.of(destination, actual),
        key -> {
          NettyChannelBuilder channel =
              MeshGrpc.channelBuilder(
                  service.enforcer(), destination, List.of(service.site().address(actual)));
          return new Route(
              (loop == null ? channel : loop.carry(channel)).build(), new Semaphore(512));
        });
  }
}
