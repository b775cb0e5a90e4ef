package dev.pmesh.audit.store;

import dev.pmesh.protocol.audit.wire.Batch;

/** A batch that an index has found, and that is not read yet. */
public final class Located {
  private final Segment segment;
  private final Key key;

  Located(Segment segment, Key key) {
    this.segment = segment;
    this.key = key;
  }

  public long timeMillis() {
    return key.minor();
  }

  public Batch read() {
    return segment.read(key);
  }
}
