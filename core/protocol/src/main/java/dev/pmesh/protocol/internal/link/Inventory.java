package dev.pmesh.protocol.internal.link;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.internal.review.Stock;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The registry's list of the tables, columns and topics that have ever existed. It only grows, by
 * pages. A page is a value named by its hash, so that like shards share it, and an empty label says
 * where its names are.
 */
public final class Inventory {
  public static final String PREFIX = "inventory/";

  /** With the widest table on top, a page still fits one request to the registry. */
  private static final int PAGE_BYTES = 128 << 10;

  private final Map<String, List<Qualifier>> places = new TreeMap<>();
  private final Function<String, byte[]> values;

  /** A value to store, and the label to raise once it is stored. */
  public static final class Page {
    private final byte[] bytes;
    private final Qualifier where;

    private Page(byte[] bytes, Qualifier where) {
      this.bytes = bytes;
      this.where = where;
    }

    public byte[] value() {
      return bytes.clone();
    }

    public String valueKey() {
      return PREFIX + Hashing.sha256().hashBytes(bytes);
    }

    public String labelKey() {
      return valueKey() + "/" + where.text();
    }
  }

  /** From the keys of the labels under {@link #PREFIX}, and a way to read values. */
  public Inventory(Collection<String> labelKeys, Function<String, byte[]> values) {
    this.values = values;
    for (String key : labelKeys) {
      int slash = key.indexOf('/', PREFIX.length());
      if (slash > 0) {
        places
            .computeIfAbsent(key.substring(0, slash), first -> new ArrayList<>())
            .add(new Qualifier(key.substring(slash + 1)));
      }
    }
  }

  /** The kinds of which it has any store. */
  public Set<Kind> kinds() {
    return places.values().stream()
        .flatMap(List::stream)
        .map(Qualifier::kind)
        .collect(Collectors.toSet());
  }

  /** Reads one page at a time, and keeps none. */
  public Iterable<Stock> stocks() {
    return Iterables.concat(
        Iterables.transform(
            places.entrySet(),
            page -> {
              Map<String, Set<String>> stores = decode(values.apply(page.getKey()));
              return page.getValue().stream().map(where -> new Stock(where, stores)).toList();
            }));
  }

  public static List<Page> pages(Stock stock) {
    List<Page> pages = new ArrayList<>();
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      for (Map.Entry<String, Set<String>> store : new TreeMap<>(stock.stores()).entrySet()) {
        out.writeUTF(store.getKey());
        out.writeInt(store.getValue().size());
        for (String column : new TreeSet<>(store.getValue())) {
          out.writeUTF(column);
        }
        if (bytes.size() > PAGE_BYTES) {
          pages.add(new Page(drain(bytes), stock.where()));
        }
      }
      if (bytes.size() > 0) {
        pages.add(new Page(drain(bytes), stock.where()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return pages;
  }

  private static byte[] drain(ByteArrayOutputStream plain) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(packed)) {
      plain.writeTo(out);
    }
    plain.reset();
    return packed.toByteArray();
  }

  private static Map<String, Set<String>> decode(byte[] page) {
    Map<String, Set<String>> stores = new HashMap<>();
    try (var packed = new GZIPInputStream(new ByteArrayInputStream(page))) {
      var in = new DataInputStream(new ByteArrayInputStream(packed.readAllBytes()));
      while (in.available() > 0) {
        Set<String> columns = new HashSet<>();
        stores.put(in.readUTF(), columns);
        for (int left = in.readInt(); left > 0; left--) {
          columns.add(in.readUTF());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a page of the registry's inventory is damaged", e);
    }
    return stores;
  }
}
