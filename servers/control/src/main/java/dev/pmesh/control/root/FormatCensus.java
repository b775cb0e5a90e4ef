package dev.pmesh.control.root;

import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.FormatStatus;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.RegistryRequest;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Who reads which formats: the control nodes, every enforcer with a grant or a reserve, and the
 * stores. It spares an upgrade's victims. Safety rests on the fence, not on its being complete.
 */
final class FormatCensus {
  private static final String STORES = "formats/";
  private static final String SILENT = " (silent)";

  private record Entry(String name, Role role, FormatsRead formats) {
    boolean isRunningControlNode() {
      return role == Role.CONTROL && !name.endsWith(SILENT);
    }
  }

  private final Formats inUse;
  private final Set<Entry> entries = new HashSet<>();
  private Map<String, Integer> newest;

  /** Only a silent control node or a store can be left out, as all others are known to run. */
  FormatCensus(Ledger ledger, List<NodeStatus> nodes, Set<String> without) {
    inUse = ledger.view().directory().getFormats();
    newest = inUse.getRequiredMap();
    for (NodeStatus node : nodes) {
      String name = node.getNode().getName();
      if (node.getReachable()) {
        FormatsRead formats = FormatsRead.parse(node.getFormats());
        entries.add(new Entry(name, Role.CONTROL, formats));
        newest = FormatsInUse.higher(newest, formats.announced());
        node.getAsWarden().getReadersList().forEach(this::addService);
      } else if (!without.contains(name)) {
        entries.add(new Entry(name + SILENT, Role.CONTROL, FormatsRead.BASELINE));
      }
    }
    ledger.reserveHolders().forEach(this::addService);
    for (String key : ledger.valueKeys(WitnessService.DISKS)) {
      String store = key.substring(WitnessService.DISKS.length());
      if (!without.contains(store)) {
        entries.add(new Entry(store, Role.STORE, FormatsRead.parse(recorded(store, ledger))));
      }
    }
  }

  /** A store holds no lease, so what it last said stands until it says otherwise. */
  static void hearStore(String store, FormatsRead formats, Consensus consensus) throws IOException {
    Ledger ledger = consensus.local().orElseThrow(Consensus::notMember);
    RegistryRequest.Builder request = RegistryRequest.newBuilder().setKey(STORES + store);
    var before = ledger.read(request.build());
    ByteString now = ByteString.copyFromUtf8(formats.as(Role.STORE).text());
    if (!now.equals(before.getValue()) && !ledger.view().suspended()) {
      request.getSwapBuilder().setValue(now);
      if (before.hasValue()) {
        request.getSwapBuilder().setExpected(before.getValue());
      }
      consensus.registry(request.build());
    }
  }

  /** The versions beyond the baselines that an upgrade would require. */
  Map<String, Integer> newest() {
    return newest;
  }

  List<FormatStatus> formats() {
    Set<String> names = new TreeSet<>(newest.keySet());
    Arrays.stream(Format.values()).map(Format::id).forEach(names::add);
    return names.stream().map(this::status).toList();
  }

  private FormatStatus status(String format) {
    int baseline = FormatsRead.BASELINE.version(format);
    FormatStatus.Builder status =
        FormatStatus.newBuilder()
            .setName(format)
            .setWritten(inUse.getWrittenOrDefault(format, baseline))
            .setRequired(inUse.getRequiredOrDefault(format, baseline))
            .setNewest(newest.getOrDefault(format, baseline));
    Map<Integer, Set<String>> readers = new TreeMap<>();
    Set<String> behind = new TreeSet<>();
    for (Entry entry : entries) {
      if (FormatsRead.concerns(format, entry.role)) {
        int version = entry.formats.version(format);
        readers.computeIfAbsent(version, any -> new TreeSet<>()).add(entry.name);
        if (version < status.getNewest()
            && (status.getWritten() < status.getNewest() || entry.isRunningControlNode())) {
          behind.add(entry.name);
        }
      }
    }
    readers.forEach(
        (version, names) -> status.addReadersBuilder().setVersion(version).addAllNames(names));
    return status.addAllHeldBackBy(behind).build();
  }

  private void addService(Reader reader) {
    entries.add(new Entry(reader.getName(), Role.SERVICE, FormatsRead.parse(reader.getFormats())));
  }

  private static String recorded(String store, Ledger ledger) {
    var request = RegistryRequest.newBuilder().setKey(STORES + store).build();
    return ledger.read(request).getValue().toStringUtf8();
  }
}
