package dev.pmesh.audit;

import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.protocol.audit.wire.Batch;

/** Counts the records that writers have stored here since the start. */
final class Intake {
  private long records;

  synchronized void add(CheckedBatch checked) {
    Batch batch = checked.batch();
    records += batch.hasEvents() ? batch.getCount() : 0;
  }

  synchronized long records() {
    return records;
  }
}
