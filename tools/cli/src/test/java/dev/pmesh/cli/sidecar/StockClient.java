package dev.pmesh.cli.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A program with no enforcer. It sends each line of its input, and prints what came of it. Takes a
 * protocol and an address, and for Kafka a topic and perhaps a folder of keys.
 */
final class StockClient {
  static final MethodDescriptor<byte[], byte[]> METHOD =
      MethodDescriptor.newBuilder(new Bytes(), new Bytes())
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("test/One")
          .build();

  private static final Optional<InetSocketAddress> PROXY =
      Optional.ofNullable(System.getenv("HTTP_PROXY"))
          .map(URI::create)
          .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()));

  private interface Call {
    String with(String text) throws Exception;
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream message) {
      try {
        return message.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private StockClient() {}

  public static void main(String[] args) throws Exception {
    Call call =
        switch (args[0]) {
          case "http" -> http(args[1]);
          case "grpc" -> grpc(args[1]);
          default ->
              kafka(
                  args.length > 3
                      ? KafkaSettings.client(Credentials.load(Path.of(args[3])), args[1])
                      : Map.of("bootstrap.servers", args[1]),
                  args[2]);
        };
    var in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    var out = new PrintStream(System.out, true, UTF_8);
    for (String line = in.readLine(); line != null; line = in.readLine()) {
      out.println(call.with(line));
    }
  }

  private static Call http(String address) {
    HttpClient client =
        HttpClient.newBuilder()
            .proxy(PROXY.map(ProxySelector::of).orElse(HttpClient.Builder.NO_PROXY))
            .build();
    return text -> {
      var request = HttpRequest.newBuilder(URI.create("http://" + address));
      try {
        var answer =
            client.send(
                request.POST(HttpRequest.BodyPublishers.ofString(text)).build(),
                HttpResponse.BodyHandlers.ofString());
        return answer.statusCode() + " " + answer.body();
      } catch (IOException e) {
        return "failed " + e;
      }
    };
  }

  private static Call grpc(String address) {
    Channel channel =
        ManagedChannelBuilder.forTarget("dns:///" + address)
            .usePlaintext()
            .proxyDetector(
                target ->
                    PROXY
                        .map(
                            proxy ->
                                HttpConnectProxiedSocketAddress.newBuilder()
                                    .setProxyAddress(proxy)
                                    .setTargetAddress((InetSocketAddress) target)
                                    .build())
                        .orElse(null))
            .build();
    return text -> {
      try {
        byte[] answer =
            ClientCalls.blockingUnaryCall(
                channel, METHOD, CallOptions.DEFAULT, text.getBytes(UTF_8));
        return "OK " + new String(answer, UTF_8);
      } catch (StatusRuntimeException e) {
        return e.getStatus().getCode() + " " + e.getStatus().getDescription();
      }
    };
  }

  private static Call kafka(Map<String, Object> brokers, String topic) {
    Map<String, Object> settings = new HashMap<>(brokers);
    settings.putAll(Map.of("max.block.ms", 300_000, "delivery.timeout.ms", 300_000));
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    var consumer = new KafkaConsumer<>(brokers, new StringDeserializer(), new StringDeserializer());
    var partition = new TopicPartition(topic, 0);
    consumer.assign(List.of(partition));
    consumer.seek(partition, 0);
    return text -> {
      producer.send(new ProducerRecord<>(topic, text)).get();
      ConsumerRecords<String, String> read;
      do {
        read = consumer.poll(Duration.ofSeconds(1));
      } while (read.isEmpty());
      var record = Iterables.getOnlyElement(read);
      return record.offset() + " " + record.value();
    };
  }
}
