package dev.pmesh.checker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records one process's history in a file of its own. It is thread-safe and needs no closing. */
public final class HistoryWriter implements History {
  private final MappedLog log;
  private final Map<String, Integer> names = new HashMap<>();
  private final ByteBuffer body = ByteBuffer.allocate(Entry.MAX_BODY_BYTES);

  /** Times are stored as differences from the one before. */
  private long lastTime;

  private HistoryWriter(Path file) {
    log = new MappedLog(file);
    begin(Entry.START).number(Entry.FORMAT).end();
  }

  /** Starts a new file in the folder, so a restarted process never overwrites its past. */
  public static HistoryWriter create(Path folder, String process) throws IOException {
    Files.createDirectories(folder);
    String prefix = process.replaceAll("[^\\w.-]", "_") + "-";
    return new HistoryWriter(Files.createTempFile(folder, prefix, Entry.SUFFIX));
  }

  @Override
  public synchronized void delivered(
      String destination, Provenance payload, long from, long to, String reference) {
    int name = id(destination);
    begin(Entry.DELIVERED).number(name).set(payload).text(reference).span(from, to).end();
  }

  @Override
  public synchronized void blocked(
      List<String> parties,
      Provenance touched,
      String auditId,
      long from,
      long to,
      String reference) {
    if (parties.isEmpty()) {
      throw new IllegalArgumentException("a block needs a destination");
    }
    parties.forEach(this::id);
    begin(Entry.BLOCKED).number(parties.size());
    parties.forEach(party -> number(id(party)));
    set(touched).text(auditId).text(reference).span(from, to).end();
  }

  @Override
  public synchronized void declassified(
      String declassifier, String service, long from, long to, String reference) {
    begin(Entry.DECLASSIFIED).text(declassifier).text(service).text(reference).span(from, to).end();
  }

  @Override
  public synchronized void declassificationBlocked(
      String declassifier, String service, String auditId, long from, long to, String reference) {
    begin(Entry.DECLASSIFICATION_BLOCKED).text(declassifier).text(service);
    text(auditId).text(reference).span(from, to).end();
  }

  @Override
  public synchronized void labelSeen(
      String origin, Provenance payload, Provenance label, String reference) {
    int name = id(origin);
    begin(Entry.LABEL_SEEN).number(name).set(payload).set(label).text(reference).end();
  }

  @Override
  public synchronized void rowWritten(String table, long key, Provenance payload, long at) {
    int name = id(table);
    begin(Entry.ROW_WRITTEN).number(name).number(key).set(payload).time(at).end();
  }

  @Override
  public synchronized void rowRead(String table, long key, Provenance label, long from) {
    int name = id(table);
    begin(Entry.ROW_READ).number(name).number(key).set(label).time(from).end();
  }

  @Override
  public synchronized void acknowledged(String topic, int partition, long offset) {
    int name = id(topic);
    begin(Entry.ACKNOWLEDGED).number(name).number(partition).number(offset).end();
  }

  @Override
  public synchronized void consumed(String consumer, int partition, long offset) {
    int name = id(consumer);
    begin(Entry.CONSUMED).number(name).number(partition).number(offset).end();
  }

  @Override
  public synchronized void chose(long member, String purpose, boolean allows, long from, long to) {
    int name = id(purpose);
    begin(Entry.CHOSE).number(member).number(name).number(allows ? 1 : 0).span(from, to).end();
  }

  @Override
  public synchronized void reached(long member, String destination, long from, long to) {
    int name = id(destination);
    begin(Entry.REACHED).number(member).number(name).span(from, to).end();
  }

  /** A name's number. Its first use writes an entry, so call this before {@link #begin}. */
  private int id(String name) {
    Integer known = names.get(name);
    if (known != null) {
      return known;
    }
    begin(Entry.NAME).text(name).end();
    names.put(name, names.size());
    return names.size() - 1;
  }

  private HistoryWriter begin(Entry kind) {
    body.clear().put(kind.code());
    return this;
  }

  private HistoryWriter number(long value) {
    Numbers.put(body, value);
    return this;
  }

  private HistoryWriter set(Provenance provenance) {
    provenance.writeTo(body);
    return this;
  }

  private HistoryWriter text(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    number(bytes.length).body.put(bytes);
    return this;
  }

  private HistoryWriter span(long from, long to) {
    return time(from).time(to);
  }

  private HistoryWriter time(long micros) {
    long difference = micros - lastTime;
    lastTime = micros;
    return number((difference << 1) ^ (difference >> 63));
  }

  private void end() {
    log.append(body.array(), body.position());
  }
}
