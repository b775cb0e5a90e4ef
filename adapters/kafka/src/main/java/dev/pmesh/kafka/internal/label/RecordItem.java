package dev.pmesh.kafka.internal.label;

import dev.pmesh.enforcer.adapter.Item;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** A Kafka record as a store sees it. Its headers are its fields, and its label is none of them. */
public abstract class RecordItem implements Item {
  /** The header of a dead letter that stands for a record, and has a key of its own. */
  public static final String OMITTED = "pmesh.omitted";

  /** One that was fetched. */
  public static class Read extends RecordItem {
    public final ConsumerRecord<byte[], byte[]> raw;

    public Read(ConsumerRecord<byte[], byte[]> raw) {
      this.raw = raw;
    }

    @Override
    public final byte @Nullable [] key() {
      return raw.key();
    }

    @Override
    public final byte @Nullable [] value() {
      return raw.value();
    }

    @Override
    final Headers headers() {
      return raw.headers();
    }

    @Override
    public final String reference() {
      return LabelReader.reference(raw);
    }
  }

  /** One that is to be written. */
  public static RecordItem of(byte @Nullable [] key, byte @Nullable [] value, Headers headers) {
    return new RecordItem() {
      @Override
      public byte @Nullable [] key() {
        return key;
      }

      @Override
      public byte @Nullable [] value() {
        return value;
      }

      @Override
      Headers headers() {
        return headers;
      }
    };
  }

  abstract Headers headers();

  @Override
  public final List<Field> fields() {
    List<Header> all = FetchedHeaders.all(headers());
    if (all.isEmpty() || (all.size() == 1 && FetchedHeaders.isLabel(all.get(0)))) {
      return List.of();
    }
    List<Field> parts = new ArrayList<>(all.size());
    for (Header header : all) {
      if (!FetchedHeaders.isLabel(header)) {
        parts.add(new Field(header.key(), header.value()));
      }
    }
    return parts;
  }

  @Override
  public final boolean isStandIn() {
    return headers().lastHeader(OMITTED) != null;
  }
}
