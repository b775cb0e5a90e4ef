package example;

import java.util.Properties;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;

/** A stock Spark job: joins two shards and a topic, and writes the result back. */
public final class Affinity {
  public static void main(String[] args) {
    String first = "jdbc:" + System.getenv("DATABASE_URL_0");
    String second = "jdbc:" + System.getenv("DATABASE_URL_1");
    Properties none = new Properties();
    SparkSession spark = SparkSession.builder().appName("affinity").getOrCreate();

    Dataset<Row> members =
        spark.read().jdbc(first, "members", none).union(spark.read().jdbc(second, "members", none));
    Dataset<Row> scores =
        spark
            .read()
            .format("kafka")
            .option("kafka.bootstrap.servers", System.getenv("KAFKA_BOOTSTRAP_SERVERS"))
            .option("subscribe", "scores")
            .load()
            .selectExpr("string(key) AS name", "int(string(value)) AS score");
    Dataset<Row> joined = members.join(scores, "name").distinct();
    joined.write().mode(SaveMode.Overwrite).jdbc(first, "own_affinity_scores", none);
    System.out.println("wrote the scores");

    // A mistake: no faith is among these columns, but each row tells one.
    Dataset<Row> quakers = joined.where("faith = 'quaker'").select("name");
    quakers.write().mode(SaveMode.Append).jdbc(first, "audience", none);
    spark.stop();
  }
}
