package dev.pmesh.tidewell.service;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.wire.Rpc;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What an instance does before it listens, when it joins a fleet under load. A JVM's first call and
 * first statement take longer than a request's deadline, however few requests it is given.
 */
final class Rehearsal {
  private static final int CALLS = 50;

  /** A sick store must not keep an instance from serving what does not need it. */
  private static final long LIMIT_MICROS = TimeUnit.SECONDS.toMicros(10);

  private Rehearsal() {}

  /** On a thread of its own, since one in no zone keeps the label of each result that it takes. */
  static void run(Setting setting, Rows rows, String host) {
    Thread thread = new Thread(() -> rehearse(setting, rows, host), "rehearsal");
    thread.start();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private static void rehearse(Setting setting, Rows rows, String host) {
    Work work =
        new Work(
            setting.platform().unlabelled(),
            new Cause(0, 0, 0, 0, List.of()),
            -1,
            setting.now() + LIMIT_MICROS,
            Provenance.NONE);
    CompletableFuture<Outcome> statements = rows.rehearse(work);
    try {
      callItself(setting, work, host);
      statements.get(work.deadline - setting.now(), TimeUnit.MICROSECONDS);
    } catch (Exception e) {
      setting.recorder().failure("the rehearsal", e);
    }
  }

  private static void callItself(Setting setting, Work work, String host) throws Exception {
    Reply reply = work.reply(Outcome.OK);
    Server server =
        setting
            .platform()
            .server(new InetSocketAddress(host, 0), setting.loop())
            .addService(Rpc.service(List.of(), (call, caller) -> Rpc.answer(caller, reply, 0)))
            .build()
            .start();
    List<String> address = List.of(host + ":" + server.getPort());
    ManagedChannel channel =
        Rpc.open(
            setting.loop().carry(setting.platform().channel(setting.service().name(), address)));
    try {
      for (int i = 0; i < CALLS; i++) {
        Message call = work.message(setting.workload().steps().get(0), i, 0, setting.now());
        work.unit.call(() -> Rpc.call(channel, call)).join();
      }
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
