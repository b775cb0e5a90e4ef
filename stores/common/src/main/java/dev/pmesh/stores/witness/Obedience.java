package dev.pmesh.stores.witness;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.KeptRevocations;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.Revocations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Has a store enforce the revocations that the roots tell its witness of. */
public final class Obedience {
  /**
   * What a store must do besides ending its own process's connections. It is retried until it
   * returns.
   */
  public interface Duty {
    void shutOut(Revocations all) throws IOException;
  }

  private final KeptRevocations kept;
  private final Duty duty;
  private final Runnable enforce =
      Chores.lasting("Shutting out revoked certificates", this::enforce);

  /** Apart from the witness, whose count must go on while a database is slow to answer. */
  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("revocations").build(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile Revocations heard = Revocations.getDefaultInstance();
  private volatile long obeyed;

  /** Obeys at once what the node's folder has. */
  public Obedience(Path dir, Duty duty) throws IOException {
    this.kept = new KeptRevocations(dir);
    this.duty = duty;
  }

  /** The digest of the last that were heard and are in force. */
  long obeyed() {
    return obeyed;
  }

  /** Its own revocations, if the roots may lack some. */
  Optional<Revocations> unheard() {
    return Optional.of(kept.all()).filter(own -> !RevocationLists.covers(heard, own));
  }

  void hear(Revocations all) {
    heard = all;
    thread.execute(enforce);
  }

  private void enforce() throws IOException {
    Revocations latest = heard;
    duty.shutOut(kept.add(latest));
    obeyed = RevocationLists.digest(latest);
  }
}
