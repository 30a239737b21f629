#!/bin/bash
i=0; d=$(mktemp -d); n=$(ls /tmp/turn.* 2>/dev/null | wc -l); touch /tmp/turn.$n; k=$#
for c in "$@"; do
  a=$(( (i + n / 2) % k * 5 )); i=$((i+1))
  TRIAL=${c#*:} timeout 90 taskset -c $a-$((a+4)) bin/lab bench member --client ordo --rate 4000 --keys 1 --cores 3 --slot-millis 400 --seconds 30 --warm-up-seconds 20 --lead-seconds 8 --allow-late --seed $((8501 + n / 2)) --slowdown ${c%:*} --dir $d/$i --report $d/$i.json > $d/$i.log 2>&1 &
done; wait; i=0
for c in "$@"; do i=$((i+1)); L=$d/$i/node/node.log
node -e 'try{const j=JSON.parse(fs.readFileSync(process.argv[1]));console.log(process.argv[2],..."cpu_us_per_transaction main_thread_cores prevotes_missed prevote_count prevote_p50_ms prevote_max_ms vote_hop_p50_ms vote_hop_p99_ms block_hop_p50_ms fetched_with_block_per_s messages_in_per_s messages_out_per_s emulation_pause_p99_ms".split(" ").map(k=>Number((+j[k]).toPrecision(3))))}catch{console.log(process.argv[2],"none")}' $d/$i.json $c
echo " " $(grep -E 'too slow|pools oth|only imp|keys are voting' $L | head -12 | awk '{print substr($1,18,4) substr($2,1,1) substr($3,1,1)}') / $(grep ' imported ' $L | awk 'NR>24 && NR<124 && NR%5==0 {print $12}')
done; rm -rf $d
