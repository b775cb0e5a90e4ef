package dev.pmesh.tidewell.wire;

import com.google.common.math.IntMath;
import dev.pmesh.grpc.EventLoop;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A caller's channels to one service: some on each of its own loops, and enough for the callee's.
 */
public final class Lines {
  private final EventLoop loop;
  private final int onEachThread;
  private final List<ManagedChannel> channels;

  public Lines(EventLoop loop, int calleeLoops, Supplier<NettyChannelBuilder> builders) {
    this.loop = loop;
    // A server deals out all its callers' connections in turn, so one each might spread badly.
    int wanted = calleeLoops == 1 ? 1 : 2 * calleeLoops;
    this.onEachThread = IntMath.divide(wanted, loop.threads(), RoundingMode.CEILING);
    this.channels =
        IntStream.range(0, loop.threads() * onEachThread)
            .mapToObj(i -> Rpc.open(loop.carry(builders.get(), i / onEachThread)))
            .toList();
  }

  /** A channel of the calling thread's, if that is one of the loop's. */
  public ManagedChannel pick(long seed) {
    int thread = loop.currentThread();
    // The seed's low bits have chosen other things already.
    int draw = (int) (seed >>> 33);
    return channels.get(
        thread < 0 ? draw % channels.size() : thread * onEachThread + draw % onEachThread);
  }

  public List<ManagedChannel> all() {
    return channels;
  }
}
