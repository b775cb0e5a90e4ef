package dev.pmesh.traffic;

import io.grpc.ConnectivityState;
import io.grpc.LoadBalancer.CreateSubchannelArgs;
import io.grpc.LoadBalancer.Helper;
import io.grpc.LoadBalancer.Subchannel;
import io.grpc.LoadBalancer.SubchannelStateListener;
import io.grpc.util.ForwardingSubchannel;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * A connection that finds a returning instance within two seconds. gRPC's pauses between tries grow
 * to two minutes, and only a new connection starts them afresh.
 */
final class Redialing extends ForwardingSubchannel {
  private static final int TRIES = 3;

  private final Helper helper;
  private final CreateSubchannelArgs args;
  private final BiConsumer<Subchannel, ConnectivityState> observer;
  private Subchannel current;
  private int failures;

  /** A connection that is given up may still report, and must not come back. */
  private boolean dropped;

  Redialing(
      Helper helper,
      CreateSubchannelArgs args,
      BiConsumer<Subchannel, ConnectivityState> observer) {
    this.helper = helper;
    this.args = args;
    this.observer = observer;
    this.current = helper.createSubchannel(args);
  }

  @Override
  protected Subchannel delegate() {
    return current;
  }

  @Override
  public void start(SubchannelStateListener listener) {
    Subchannel started = current;
    started.start(
        info -> {
          if (!started.equals(current)) {
            return;
          }
          ConnectivityState state = info.getState();
          if (!dropped) {
            observer.accept(started, state);
          }
          listener.onSubchannelState(info);
          if (state == ConnectivityState.READY) {
            failures = 0;
          } else if (state == ConnectivityState.TRANSIENT_FAILURE
              && ++failures == TRIES
              && !dropped) {
            var unused =
                helper
                    .getSynchronizationContext()
                    .schedule(
                        () -> renew(listener),
                        1,
                        TimeUnit.SECONDS,
                        helper.getScheduledExecutorService());
          }
        });
  }

  private void renew(SubchannelStateListener listener) {
    if (dropped || failures < TRIES) {
      return;
    }
    Subchannel old = current;
    current = helper.createSubchannel(args.toBuilder().setAddresses(old.getAllAddresses()).build());
    old.shutdown();
    failures = 0;
    start(listener);
    current.requestConnection();
  }

  @Override
  public void shutdown() {
    dropped = true;
    observer.accept(current, ConnectivityState.SHUTDOWN);
    super.shutdown();
  }
}
