package dev.pmesh.protocol.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import dev.pmesh.policy.Label;
import java.util.List;

/** The names and labels of one batch. */
final class Vocabulary {
  final Dictionary<String, String> names =
      new Dictionary<>(name -> name, name -> CodedOutputStream.computeStringSize(1, name));
  final Dictionary<Label, ByteString> labels =
      new Dictionary<>(
          label -> ByteString.copyFrom(label.encode()),
          bytes -> CodedOutputStream.computeBytesSize(1, bytes));

  long bytes() {
    return names.bytes() + labels.bytes();
  }

  static List<Label> decode(List<ByteString> labels) {
    return labels.stream().map(bytes -> Label.decode(bytes.toByteArray())).toList();
  }
}
