package dev.pmesh.weaver.files;

import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A child that has ended only once each {@link Relay} has put its output in place. */
final class RelayedChild extends Process {
  /** Also the status of one that ended well, but whose output was stopped. */
  private static final int KILLED = 137;

  private static final Map<ProcessHandle, RelayedChild> UNFINISHED = new ConcurrentHashMap<>();

  private final Process child;
  private final List<CompletableFuture<Boolean>> outputs;
  private final CompletableFuture<Void> end;
  private final CountDownLatch running = new CountDownLatch(1);

  RelayedChild(Relay.Source source, List<CompletableFuture<Boolean>> outputs) {
    this.child = source.child();
    this.outputs = outputs;
    this.end =
        CompletableFuture.allOf(outputs.toArray(CompletableFuture<?>[]::new))
            .runAfterBoth(source.ended(), running::countDown);
    UNFINISHED.put(child.toHandle(), this);
    var unused = end.thenRun(() -> UNFINISHED.remove(child.toHandle()));
  }

  /** The child of a handle, wherever that came from. Null soon after its end. */
  static @Nullable RelayedChild of(ProcessHandle handle) {
    return UNFINISHED.get(handle);
  }

  @Override
  public OutputStream getOutputStream() {
    return child.getOutputStream();
  }

  @Override
  public InputStream getInputStream() {
    return child.getInputStream();
  }

  @Override
  public InputStream getErrorStream() {
    return child.getErrorStream();
  }

  @Override
  public int waitFor() throws InterruptedException {
    running.await();
    return exitValue();
  }

  @Override
  public boolean waitFor(long timeout, TimeUnit unit) throws InterruptedException {
    return running.await(timeout, unit);
  }

  @Override
  public int exitValue() {
    if (isAlive()) {
      throw new IllegalThreadStateException("process hasn't exited");
    }
    int status = child.exitValue();
    return status != 0 || outputs.stream().allMatch(CompletableFuture::join) ? status : KILLED;
  }

  @Override
  public boolean isAlive() {
    return running.getCount() > 0;
  }

  @Override
  public CompletableFuture<Process> onExit() {
    return end.thenApplyAsync(ended -> this);
  }

  @Override
  public void destroy() {
    child.destroy();
  }

  @Override
  public Process destroyForcibly() {
    child.destroyForcibly();
    return this;
  }

  @Override
  public boolean supportsNormalTermination() {
    return child.supportsNormalTermination();
  }

  @Override
  public ProcessHandle toHandle() {
    return child.toHandle();
  }

  @Override
  public String toString() {
    return child.toString();
  }
}
